#include "textflag.h"

// func computeShortChecksum(record []byte) uint32
TEXT ·computeShortChecksum(SB), NOSPLIT, $0-28
	MOVQ record_base+0(FP), DI // the header
	MOVQ record_len+8(FP), CX
	LEAQ 24(DI), SI            // the rest of the body
	MOVL $0xFFFFFFFF, AX
	SUBQ $32, CX               // its length, less one word
	JLT  remainder

word:
	CRC32Q (SI), AX
	ADDQ   $8, SI
	SUBQ   $8, CX
	JGE    word

	// The low three bits of CX count the remaining bytes.
remainder:
	TESTQ  $4, CX
	JEQ    belowFour
	CRC32L (SI), AX
	ADDQ   $4, SI

belowFour:
	TESTQ  $2, CX
	JEQ    belowTwo
	CRC32W (SI), AX
	ADDQ   $2, SI

belowTwo:
	TESTQ  $1, CX
	JEQ    header
	CRC32B (SI), AX

header:
	CRC32Q (DI), AX
	CRC32Q 8(DI), AX
	CRC32L 16(DI), AX
	NOTL   AX
	MOVL   AX, ret+24(FP)
	RET
