// An LD_PRELOAD library that makes the files under $NAME_FAULT_DIRECTORY slow, full or unreadable.
// $NAME_FAULT_CONTROL names a shared file that holds one `struct faults`. NAME is a macro, so that a
// process can load one copy for each directory.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

// With SPACE_TAKEN, the only free space is what this process gains by truncating files.
enum { SPACE_AVAILABLE, SPACE_NONE, SPACE_TAKEN };

struct faults {
  int64_t space;
  int64_t sync_delay_ms;
  int64_t unreadable_inode;
};

static const struct faults no_fault;
static const volatile struct faults *control = &no_fault;
static const char *directory;
static _Atomic int64_t released_bytes;

__attribute__((constructor)) static void map_control_file(void) {
  const char *path = getenv(NAME "_FAULT_CONTROL");
  directory = getenv(NAME "_FAULT_DIRECTORY");
  int fd = path && directory ? open(path, O_RDONLY) : -1;
  void *mapping = fd < 0 ? MAP_FAILED : mmap(NULL, sizeof no_fault, PROT_READ, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) {
    perror("disk_faults: cannot map " NAME "_FAULT_CONTROL");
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

static int is_full(int fd) {
  int has_space = control->space == SPACE_AVAILABLE ||
                  (control->space == SPACE_TAKEN && released_bytes > 0);
  return !has_space && is_affected(fd);
}

static int get_write_error(int fd) { return is_full(fd) ? ENOSPC : 0; }

static int get_read_error(int fd) {
  struct stat file;
  int64_t inode = control->unreadable_inode;
  return inode && fstat(fd, &file) == 0 && file.st_ino == inode && is_affected(fd) ? EIO : 0;
}

// Reads the delay again every 100 ms, so that a hang ends with its fault.
static int delay_sync(int fd) {
  if (control->sync_delay_ms && is_affected(fd)) {
    for (int64_t slept_ms = 0, rest_ms; (rest_ms = control->sync_delay_ms - slept_ms) > 0; slept_ms += 100) {
      usleep((rest_ms < 100 ? rest_ms : 100) * 1000);
    }
  }
  return get_write_error(fd);
}

static int count_truncation(int fd, off64_t size) {
  struct stat file;
  if (control->space == SPACE_TAKEN && is_affected(fd) && fstat(fd, &file) == 0 &&
      file.st_size > size) {
    released_bytes += file.st_size - size;
  }
  return 0;
}

// Defines `name`, which fails with `error` unless that is 0, and otherwise calls the real function.
#define INTERCEPT(type, name, error, parameters, arguments) \
  type name parameters {                                    \
    static type(*real) parameters;                          \
    if (!real) real = dlsym(RTLD_NEXT, #name);              \
    int code = error;                                       \
    if (code) {                                             \
      errno = code;                                         \
      return -1;                                            \
    }                                                       \
    return real arguments;                                  \
  }

// Defines `name`, which reports the free space that the fault leaves.
#define INTERCEPT_STATVFS(name)                                                      \
  int name(const char *path, struct name *result) {                                  \
    static int (*real)(const char *, struct name *);                                 \
    if (!real) real = dlsym(RTLD_NEXT, #name);                                       \
    int status = real(path, result);                                                 \
    if (control->space != SPACE_TAKEN) released_bytes = 0;                           \
    if (!status && control->space && !strncmp(path, directory, strlen(directory))) { \
      result->f_bavail = result->f_bfree = released_bytes / result->f_frsize;        \
    }                                                                                \
    return status;                                                                   \
  }

INTERCEPT_STATVFS(statvfs)
INTERCEPT_STATVFS(statvfs64)
INTERCEPT(int, ftruncate, count_truncation(fd, size), (int fd, off_t size), (fd, size))
INTERCEPT(int, ftruncate64, count_truncation(fd, size), (int fd, off64_t size), (fd, size))
INTERCEPT(ssize_t, read, get_read_error(fd), (int fd, void *data, size_t size), (fd, data, size))
INTERCEPT(ssize_t, pread, get_read_error(fd), (int fd, void *data, size_t size, off_t offset),
          (fd, data, size, offset))
INTERCEPT(ssize_t, pread64, get_read_error(fd), (int fd, void *data, size_t size, off64_t offset),
          (fd, data, size, offset))

INTERCEPT(ssize_t, write, get_write_error(fd),
          (int fd, const void *data, size_t size), (fd, data, size))
INTERCEPT(ssize_t, writev, get_write_error(fd),
          (int fd, const struct iovec *parts, int count),
          (fd, parts, count))
INTERCEPT(ssize_t, pwrite, get_write_error(fd),
          (int fd, const void *data, size_t size, off_t offset),
          (fd, data, size, offset))
INTERCEPT(ssize_t, pwrite64, get_write_error(fd),
          (int fd, const void *data, size_t size, off64_t offset),
          (fd, data, size, offset))
INTERCEPT(int, fsync, delay_sync(fd), (int fd), (fd))
INTERCEPT(int, fdatasync, delay_sync(fd), (int fd), (fd))
