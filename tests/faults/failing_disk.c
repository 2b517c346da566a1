// A library for LD_PRELOAD that makes some calls on some files fail, or makes them slow.
//
// The file that FAILING_DISK names has one rule, "CALL NAME FIRST LAST", and is read at every call.
// The rule applies to paths that contain NAME. Calls that it applies to are counted from 0, by the
// size of the file FAILING_DISK.calls. CALL is one of these:
//
//   read, stat   calls FIRST to LAST fail with EIO
//   bytes        reads that start at offsets FIRST to LAST fail with EIO, if the path ends in NAME
//   sync         each fsync takes FIRST milliseconds longer
//   quota        of the writes that would extend the file, FIRST to LAST fail with EDQUOT
//   hang         a write whose bytes contain NAME never returns
//   stall        a stat waits until the rule is removed
//   rename       the process hangs for good just after call FIRST
//   statfs       the file system's type is FIRST

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static long count_call(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s.calls", getenv("FAILING_DISK"));
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    long number = write(file, ".", 1) == 1 ? lseek(file, 0, SEEK_CUR) - 1 : -1;
    close(file);
    return number;
}

static int read_rule(char call[16], char name[256], long *first, long *last) {
    char text[512] = "";
    int file = open(getenv("FAILING_DISK"), O_RDONLY | O_CLOEXEC);
    if (file < 0) return 0;
    syscall(SYS_read, file, text, sizeof text - 1);
    close(file);
    return sscanf(text, "%15s %255s %ld %ld", call, name, first, last) == 4;
}

static int applies(const char *call, int fd, const char *path, long offset) {
    char link[64], target[4096] = "", wanted[16], name[256];
    long first, last;
    if (!read_rule(wanted, name, &first, &last)) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!path && readlink(link, target, sizeof target - 1) < 0) return 0;
    if (!strstr(path ? path : target, name)) return 0;
    if (!strcmp(wanted, "bytes") && !path)
        return !strcmp(target + strlen(target) - strlen(name), name) && first <= offset &&
               offset <= last && count_call() >= 0;
    if (strcmp(wanted, call)) return 0;
    long number = count_call();
    if (!strcmp(call, "sync")) return usleep(first * 1000), 0;
    return first <= number && number <= last;
}

static int fails(const char *call, int fd, const char *path, long offset) {
    int before = errno, does = applies(call, fd, path, offset);
    errno = does ? EIO : before;
    return does;
}

ssize_t read(int fd, void *into, size_t size) {
    return fails("read", fd, NULL, -1) ? -1 : NEXT(read)(fd, into, size);
}

ssize_t pread(int fd, void *into, size_t size, off_t at) {
    return fails("read", fd, NULL, at) ? -1 : NEXT(pread)(fd, into, size, at);
}

ssize_t pread64(int fd, void *into, size_t size, off64_t at) {
    return fails("read", fd, NULL, at) ? -1 : NEXT(pread64)(fd, into, size, at);
}

static int exceeds_quota(int fd, off64_t at) {
    struct stat file;
    return !fstat(fd, &file) && at >= file.st_size && fails("quota", fd, NULL, at) &&
           (errno = EDQUOT);
}

ssize_t pwrite64(int fd, const void *from, size_t size, off64_t at) {
    char wanted[16], name[256];
    long first, last;
    if (read_rule(wanted, name, &first, &last) && !strcmp(wanted, "hang") &&
        memmem(from, size, name, strlen(name)))
        for (count_call(); 1;) pause();
    return exceeds_quota(fd, at) ? -1 : NEXT(pwrite64)(fd, from, size, at);
}

ssize_t pwrite(int fd, const void *from, size_t size, off_t at) {
    return exceeds_quota(fd, at) ? -1 : NEXT(pwrite)(fd, from, size, at);
}

static int has_rule(void) { return !access(getenv("FAILING_DISK"), F_OK); }

// Rust's standard library probes statx with null pointers.
int statx(int fd, const char *path, int flags, unsigned mask, struct statx *into) {
    const char *volatile name = path;
    if (name && *name && fails("stat", fd, name, -1)) return -1;
    if (name && *name && applies("stall", fd, name, -1))
        while (has_rule()) usleep(10000);
    return NEXT(statx)(fd, path, flags, mask, into);
}

int fsync(int fd) { return fails("sync", fd, NULL, -1), NEXT(fsync)(fd); }

int fdatasync(int fd) { return fails("sync", fd, NULL, -1), NEXT(fdatasync)(fd); }

int rename(const char *from, const char *to) {
    int result = NEXT(rename)(from, to), error = errno;
    if (applies("rename", -1, from, -1))
        for (;;) pause();
    errno = error;
    return result;
}

static void change_type(const char *path, __fsword_t *type) {
    char wanted[16], name[256];
    long first, last;
    if (read_rule(wanted, name, &first, &last) && !strcmp(wanted, "statfs") && strstr(path, name))
        *type = first;
}

int statfs(const char *path, struct statfs *into) {
    return NEXT(statfs)(path, into) ?: (change_type(path, &into->f_type), 0);
}

int statfs64(const char *path, struct statfs64 *into) {
    return NEXT(statfs64)(path, into) ?: (change_type(path, &into->f_type), 0);
}
