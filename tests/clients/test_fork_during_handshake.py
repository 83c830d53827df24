"""A program forks while a handshake thread of its client holds a lock of OpenSSL."""

import os
import signal
import subprocess
import sys

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise

# The first write lock of a handshake thread is held for 30 s, as by a preempted thread.
LOCK_DELAY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>
#include <unistd.h>

static atomic_int has_delayed;

int has_delayed_lock(void) { return has_delayed; }

int pthread_rwlock_wrlock(pthread_rwlock_t* lock) {
  int (*acquire_lock)(pthread_rwlock_t*) = dlsym(RTLD_NEXT, "pthread_rwlock_wrlock");
  const int result = acquire_lock(lock);
  char name[16] = "";
  pthread_getname_np(pthread_self(), name, sizeof(name));
  if (strcmp(name, "handshake") == 0 && !atomic_exchange(&has_delayed, 1)) sleep(30);
  return result;
}
"""
PROGRAM = """
import ctypes, os, signal, sys, threading
from pagestore import Client, Credentials
from tests.support.cluster import wait_until

def open_database():
    with Client(sys.argv[2:], Credentials.load_directory(sys.argv[1])) as client:
        client.open_database("db")

threading.Thread(target=open_database, daemon=True).start()
wait_until(ctypes.CDLL(None).has_delayed_lock, "a handshake thread holds a lock")
if os.fork() == 0:
    signal.alarm(10)
    open_database()
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
os._exit(0)
"""


def test_child_connects_after_a_fork_during_a_handshake(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    library_path = tmp_path / "lock_delay.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=LOCK_DELAY_SOURCE, text=True, check=True)
    variables = {"LD_PRELOAD": str(library_path), "PYTHONPATH": os.pathsep.join(sys.path)}
    arguments = [cluster.directory / "credentials", *cluster.list_seed_addresses()]
    output = subprocess.check_output(
        [sys.executable, "-c", PROGRAM, *arguments], env=os.environ | variables, timeout=120
    )
    check_promise(int(output) != -signal.SIGALRM, "the child has not connected within 10 s")
    assert int(output) == 0
