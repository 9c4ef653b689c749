// An LD_PRELOAD library that sends connections for port $REDIRECT_FROM_PORT to $REDIRECT_TO_PORT on
// the same host. Nodes share one provider URL, and this gives each node its own proxy for it.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>

static int (*real_connect)(int, const struct sockaddr *, socklen_t);
static in_port_t from_port, to_port;

__attribute__((constructor)) static void read_ports(void) {
  real_connect = dlsym(RTLD_NEXT, "connect");
  from_port = htons(atoi(getenv("REDIRECT_FROM_PORT")));
  to_port = htons(atoi(getenv("REDIRECT_TO_PORT")));
}

int connect(int fd, const struct sockaddr *address, socklen_t length) {
  struct sockaddr_in6 copy;  // An IPv4 address has its port at the same offset.
  if ((address->sa_family != AF_INET && address->sa_family != AF_INET6) || length > sizeof copy) {
    return real_connect(fd, address, length);
  }
  memcpy(&copy, address, length);
  if (copy.sin6_port == from_port) copy.sin6_port = to_port;
  return real_connect(fd, (struct sockaddr *)&copy, length);
}
