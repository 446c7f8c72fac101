// Reads standard input into a shared mapping of standard output, with each kind of read in turn. A 32-bit program without libc.

enum { EXIT = 1, READ = 3, MMAP = 90, MSYNC = 144, READV = 145, PREAD = 180, PREADV = 333, LSEEK = 19 };

static int call_kernel(int number, int first, int second, int third, int fourth) {
    int result;
    __asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third), "S"(fourth), "D"(0) : "memory");
    return result;
}

void _start(void) {
    // PROT_READ | PROT_WRITE, and MAP_SHARED.
    int mmap_arguments[] = {0, FILE_BYTES, 3, 1, 1, 0};
    int mapping = call_kernel(MMAP, (int)mmap_arguments, 0, 0, 0);
    for (int offset = 0; offset < FILE_BYTES; offset += READ_BYTES) {
        static const int numbers[] = {READ, READV, PREAD, PREADV};
        int kind = offset / READ_BYTES % 4, vector[] = {mapping + offset, READ_BYTES};
        call_kernel(LSEEK, 0, offset, 0, 0);
        if (call_kernel(numbers[kind], 0, kind % 2 ? (int)vector : vector[0], kind % 2 ? 1 : READ_BYTES, offset) != READ_BYTES)
            call_kernel(EXIT, 1, 0, 0, 0);
    }
    // MS_SYNC
    call_kernel(EXIT, call_kernel(MSYNC, mapping, FILE_BYTES, 4, 0) != 0, 0, 0, 0);
}
