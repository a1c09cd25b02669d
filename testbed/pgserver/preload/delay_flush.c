/* Preloaded into a server, this adds DELAY_MICROSECONDS to each WAL flush, as a network disk does. */
#include <errno.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    struct timespec remaining = {DELAY_MICROSECONDS / 1000000, DELAY_MICROSECONDS % 1000000 * 1000L};
    while (clock_nanosleep(CLOCK_MONOTONIC, 0, &remaining, &remaining) == EINTR) {
    }
    return syscall(SYS_fdatasync, descriptor);
}
