// Preloaded into a node. Adds the 64-bit number of seconds in the file PROMISE_CHECK_CLOCK_FILE to
// its wall clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t* offset_seconds;
static int (*read_clock)(clockid_t, struct timespec*);

__attribute__((constructor)) static void map_offset(void) {
  const int descriptor = open(getenv("PROMISE_CHECK_CLOCK_FILE"), O_RDONLY);
  offset_seconds = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (offset_seconds == MAP_FAILED) abort();
  close(descriptor);
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock_id, struct timespec* value) {
  // The allocator reads the clock before map_offset runs.
  if (read_clock == NULL) return (int)syscall(SYS_clock_gettime, clock_id, value);
  const int result = read_clock(clock_id, value);
  if (clock_id == CLOCK_REALTIME) value->tv_sec += *offset_seconds;
  return result;
}

time_t time(time_t* output) {
  struct timespec value;
  clock_gettime(CLOCK_REALTIME, &value);
  if (output != NULL) *output = value.tv_sec;
  return value.tv_sec;
}
