"""A program forks while a thread of its client holds a lock of OpenSSL or of a static variable."""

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
# Delays the initialization of a function-local static, after skipped_count others have started.
INITIALIZATION_DELAY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdatomic.h>
#include <unistd.h>

static atomic_int skipped_count = -1, has_delayed;
static int (*acquire_guard)(void*);

__attribute__((constructor)) static void find_function(void) {
  acquire_guard = dlsym(dlopen("libstdc++.so.6", RTLD_NOW), "__cxa_guard_acquire");
}

void set_skipped_count(int count) { skipped_count = count; }
int has_delayed_initialization(void) { return has_delayed; }

int __cxa_guard_acquire(void* guard) {
  const int is_first = acquire_guard(guard);
  if (is_first && atomic_fetch_sub(&skipped_count, 1) == 0) {
    has_delayed = 1;
    usleep(300000);
  }
  return is_first;
}
"""
INITIALIZATION_PROGRAM = """
import ctypes, itertools, os, signal, sys, threading
from pagestore import Client, Credentials
from tests.support.cluster import wait_until

def read_status():
    signal.alarm(40)
    with Client(sys.argv[2:], Credentials.load_directory(sys.argv[1])) as client:
        client.open_database("db").get_log_status()

def run_in_child(function, *arguments):
    if os.fork() == 0:
        os._exit(function(*arguments) or 0)
    return os.waitstatus_to_exitcode(os.wait()[1])

def fork_during_initialization(skipped_count):
    library = ctypes.CDLL(None)
    library.set_skipped_count(skipped_count)
    thread = threading.Thread(target=read_status)
    thread.start()
    wait_until(lambda: library.has_delayed_initialization() or not thread.is_alive(), "a delay")
    if not library.has_delayed_initialization():
        print("no further initialization", flush=True)
        return 1
    signal.alarm(0)
    print(run_in_child(read_status), flush=True)

# This process never uses a client, so each child starts with the same uninitialized statics.
for count in itertools.count():
    if run_in_child(fork_during_initialization, count):
        break
"""


def run_program(cluster, directory, preloaded_source, program, host="127.0.0.1"):
    library_path = directory / "lock_delay.so"
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path]
    subprocess.run(command, input=preloaded_source, text=True, check=True)
    variables = {"LD_PRELOAD": str(library_path), "PYTHONPATH": os.pathsep.join(sys.path)}
    addresses = [address.replace("127.0.0.1", host) for address in cluster.list_seed_addresses()]
    arguments = [cluster.directory / "credentials", *addresses]
    return subprocess.check_output(
        [sys.executable, "-c", program, *arguments], env=os.environ | variables, timeout=120
    )


def test_child_connects_after_a_fork_during_a_handshake(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    output = run_program(cluster, tmp_path, LOCK_DELAY_SOURCE, PROGRAM)
    check_promise(int(output) != -signal.SIGALRM, "the child has not connected within 10 s")
    assert int(output) == 0


def test_child_connects_after_a_fork_during_each_initialization(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    # The seeds need a lookup, and the addresses in the route do not.
    *statuses, last_line = run_program(
        cluster, tmp_path, INITIALIZATION_DELAY_SOURCE, INITIALIZATION_PROGRAM, "localhost"
    ).splitlines()
    assert last_line == b"no further initialization"
    assert set(statuses) == {b"0"}
