# A guest that uses its boot disk through the BIOS. Round n checks that sector 1 + (n - 1) % 64
# still holds what round n - 1 wrote, and fills sector 1 + n % 64 with the 32-bit value n.
# It prints "." to port 0xe9 after each round, or halts after "E" (I/O error) or "M" (mismatch).
        .code16
        .set BUFFER, 0x8000
        .set SECTOR_MASK, 63
        .set WORDS_PER_SECTOR, 128

        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
        cld
        mov %dl, drive
        xor %ebx, %ebx                  # The last round that was written.
round:
        mov $0xffffffff, %eax           # So that a read which transfers nothing is noticed.
        call fill_buffer
        mov $0x4200, %ax                # Extended read.
        call transfer_sector
        mov %ebx, %eax
        mov $BUFFER, %di
        mov $WORDS_PER_SECTOR, %cx
        repe scasl
        mov $'M', %al
        jne halt

        inc %ebx
        mov %ebx, %eax
        call fill_buffer
        mov $0x4300, %ax                # Extended write.
        call transfer_sector
        mov $'.', %al
        out %al, $0xe9
        jmp round

fill_buffer:
        mov $BUFFER, %di
        mov $WORDS_PER_SECTOR, %cx
        rep stosl
        ret

transfer_sector:
        mov %bx, %cx
        and $SECTOR_MASK, %cx
        inc %cx
        mov %cx, sector
        mov $packet, %si
        mov drive, %dl
        int $0x13
        mov $'E', %al
        jc halt
        ret

halt:
        out %al, $0xe9
        cli
        hlt

drive:  .byte 0
packet: .word 16, 1, BUFFER, 0          # Packet size, sector count, offset, segment.
sector: .quad 0
        .org 510
        .word 0xaa55
