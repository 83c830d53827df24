// For LD_PRELOAD. While the file PID_PATH.ID exists, time() returns 2 s late in that process.
#include <stdio.h>
#include <time.h>
#include <unistd.h>

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  char path[sizeof(PID_PATH) + 16];
  snprintf(path, sizeof(path), "%s.%d", PID_PATH, getpid());
  if (access(path, F_OK) == 0) sleep(2);
  if (result != NULL) *result = now.tv_sec;
  return now.tv_sec;
}
