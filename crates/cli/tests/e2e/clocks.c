/* Preloaded, it moves a process's wall clock by the seconds that the symlink $CLOCKS/PID names. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (outcome == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        char link[4096], seconds[32] = "";
        snprintf(link, sizeof link, "%s/%d", getenv("CLOCKS"), getpid());
        if (readlink(link, seconds, sizeof seconds - 1) > 0) now->tv_sec += atol(seconds);
    }
    return outcome;
}
