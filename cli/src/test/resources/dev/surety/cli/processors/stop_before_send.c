/* A preloaded library that stops its process just before it writes a send to the provider.
 * Only the process that creates the file STOPPED_PID_FILE stops. It stores its pid there. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static const char SEND_PREFIX[] = "POST /effects";

static void stop_before_send(const void *bytes, size_t byte_count) {
  if (byte_count < strlen(SEND_PREFIX) || memcmp(bytes, SEND_PREFIX, strlen(SEND_PREFIX)) != 0) {
    return;
  }
  int pid_file = open(getenv("STOPPED_PID_FILE"), O_WRONLY | O_CREAT | O_EXCL, 0600);
  if (pid_file >= 0) {
    dprintf(pid_file, "%d", getpid());
    close(pid_file);
    raise(SIGSTOP);
  }
}

ssize_t write(int descriptor, const void *bytes, size_t byte_count) {
  stop_before_send(bytes, byte_count);
  return syscall(SYS_write, descriptor, bytes, byte_count);
}

ssize_t writev(int descriptor, const struct iovec *buffers, int buffer_count) {
  if (buffer_count > 0) {
    stop_before_send(buffers[0].iov_base, buffers[0].iov_len);
  }
  return syscall(SYS_writev, descriptor, buffers, buffer_count);
}
