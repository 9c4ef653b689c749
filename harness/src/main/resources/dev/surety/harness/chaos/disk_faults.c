// An LD_PRELOAD library that makes the files under $DISK_FAULT_DIRECTORY slow or full.
// $DISK_FAULT_CONTROL names a shared two-byte file: byte 0 is non-zero while the disk is full, and
// byte 1 is the delay of each sync in units of 10 ms.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

static const unsigned char no_fault[2];
static const volatile unsigned char *control = no_fault;
static const char *directory;

__attribute__((constructor)) static void map_control_file(void) {
  const char *path = getenv("DISK_FAULT_CONTROL");
  directory = getenv("DISK_FAULT_DIRECTORY");
  int fd = path && directory ? open(path, O_RDONLY) : -1;
  void *mapping = fd < 0 ? MAP_FAILED : mmap(NULL, 2, PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) {
    perror("disk_faults: cannot map DISK_FAULT_CONTROL");
    _exit(1);
  }
  control = mapping;
  close(fd);
}

static int is_affected(int fd) {
  char link[32], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  ssize_t prefix_length = strlen(directory);
  return readlink(link, path, sizeof path) > prefix_length &&
         memcmp(path, directory, prefix_length) == 0 && path[prefix_length] == '/';
}

static int is_full(int fd) { return control[0] && is_affected(fd); }

static int delay_sync(int fd) {
  if (control[1] && is_affected(fd)) usleep(control[1] * 10000);
  return is_full(fd);
}

// Defines `name`, which fails with ENOSPC if `fails` is true and otherwise calls the real function.
#define INTERCEPT(type, name, fails, parameters, arguments) \
  type name parameters {                                    \
    static type(*real) parameters;                          \
    if (!real) real = dlsym(RTLD_NEXT, #name);              \
    if (fails) {                                            \
      errno = ENOSPC;                                       \
      return -1;                                            \
    }                                                       \
    return real arguments;                                  \
  }

INTERCEPT(ssize_t, write, is_full(fd), (int fd, const void *data, size_t size), (fd, data, size))
INTERCEPT(ssize_t, writev, is_full(fd), (int fd, const struct iovec *parts, int count),
          (fd, parts, count))
INTERCEPT(ssize_t, pwrite, is_full(fd), (int fd, const void *data, size_t size, off_t offset),
          (fd, data, size, offset))
INTERCEPT(ssize_t, pwrite64, is_full(fd), (int fd, const void *data, size_t size, off64_t offset),
          (fd, data, size, offset))
INTERCEPT(int, fsync, delay_sync(fd), (int fd), (fd))
INTERCEPT(int, fdatasync, delay_sync(fd), (int fd), (fd))
