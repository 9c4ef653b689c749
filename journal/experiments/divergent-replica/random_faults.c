// An LD_PRELOAD library: under $FAULT_DIRECTORY, syncs are slow, and single writes and syncs fail with ENOSPC.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

static unsigned draw_below(unsigned bound) {
  unsigned value;
  getrandom(&value, sizeof value, 0);
  return value % bound;
}

static int is_affected(int descriptor) {
  char link[40], path[1024] = "";
  const char *directory = getenv("FAULT_DIRECTORY");
  sprintf(link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, strlen(directory));
}

static int draw_failure(unsigned bound) {
  if (draw_below(bound)) return 0;
  errno = ENOSPC;
  return 1;
}

static int sync_file(int descriptor) {
  if (!is_affected(descriptor)) return 0;
  if (!draw_below(4)) usleep(draw_below(15000));
  return draw_failure(100) ? -1 : 0;
}

ssize_t write(int descriptor, const void *data, size_t size) {
  if (is_affected(descriptor) && draw_failure(100)) return -1;
  return syscall(SYS_write, descriptor, data, size);
}
int fsync(int descriptor) { return sync_file(descriptor); }
int fdatasync(int descriptor) { return sync_file(descriptor); }
