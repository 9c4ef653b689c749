// Delays each fdatasync by an exponentially distributed time with the mean SYNC_DELAY_MS.
// gcc -shared -fPIC -O2 -o slow_sync.so slow_sync.c -lm, then set LD_PRELOAD for `surety bench`.
#define _GNU_SOURCE
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
  const char *mean_ms = getenv("SYNC_DELAY_MS");
  uint32_t sample;
  if (mean_ms && getrandom(&sample, sizeof sample, 0) == sizeof sample) {
    usleep(-1000 * atof(mean_ms) * log((sample + 1.0) / 4294967296.0));
  }
  return syscall(SYS_fdatasync, fd);
}
