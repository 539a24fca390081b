#include "go_asm.h"
#include "textflag.h"

// byteReversal is the operand of VPSHUFB that reverses a block.
DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// laneIndexes has the index of each lane in its lowest bits.
DATA laneIndexes<>+16(SB)/8, $1
DATA laneIndexes<>+32(SB)/8, $2
DATA laneIndexes<>+48(SB)/8, $3
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $64

DATA counterIncrement<>+0(SB)/8, $const_laneCount
GLOBL counterIncrement<>(SB), RODATA|NOPTR, $16

// SET_BYTE_MASK makes K1 select the first min(length, 64) bytes of a register. It overwrites R8 and R9.
#define SET_BYTE_MASK(length) \
	MOVQ    $64, R8;    \
	CMPQ    length, R8; \
	CMOVQLT length, R8; \
	MOVQ    $-1, R9;    \
	BZHIQ   R8, R9, R9; \
	KMOVQ   R9, K1

// STORE_NEXT_ROUND_KEY replaces the round key in X0 by its successor, and stores that after (DI).
#define STORE_NEXT_ROUND_KEY(roundConstant) \
	VAESKEYGENASSIST roundConstant, X0, X1; \
	VPSHUFD          $0xff, X1, X1;         \
	VPSLLDQ          $4, X0, X2;            \
	VPXOR            X2, X0, X0;            \
	VPSLLDQ          $8, X0, X2;            \
	VPXOR            X2, X0, X0;            \
	VPXOR            X1, X0, X0;            \
	ADDQ             $16, DI;               \
	VMOVDQU          X0, (DI)

// func expandKey(key *block, roundKeys *[roundKeyCount]block)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ    key+0(FP), SI
	MOVQ    roundKeys+8(FP), DI
	VMOVDQU (SI), X0
	VMOVDQU X0, (DI)
	STORE_NEXT_ROUND_KEY($0x01)
	STORE_NEXT_ROUND_KEY($0x02)
	STORE_NEXT_ROUND_KEY($0x04)
	STORE_NEXT_ROUND_KEY($0x08)
	STORE_NEXT_ROUND_KEY($0x10)
	STORE_NEXT_ROUND_KEY($0x20)
	STORE_NEXT_ROUND_KEY($0x40)
	STORE_NEXT_ROUND_KEY($0x80)
	STORE_NEXT_ROUND_KEY($0x1b)
	STORE_NEXT_ROUND_KEY($0x36)
	RET

// The registers of xorKeyStream. Z16 to Z26 hold the round keys, in every lane.
#define STREAM Z0
#define REVERSAL Z1
// COUNTERS holds the next four counter blocks, reversed.
#define COUNTERS Z2
#define INCREMENT Z3
#define INPUT Z4

// func xorKeyStream(roundKeys *[roundKeyCount]block, counter *block, destination, source []byte)
//
// The iterations depend on each other only through COUNTERS, so the processor overlaps them.
TEXT ·xorKeyStream(SB), NOSPLIT, $0-64
	MOVQ            roundKeys+0(FP), AX
	MOVQ            counter+8(FP), BX
	MOVQ            destination_base+16(FP), DI
	MOVQ            source_base+40(FP), SI
	MOVQ            source_len+48(FP), CX
	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 byteReversal<>(SB), REVERSAL
	VBROADCASTI32X4 counterIncrement<>(SB), INCREMENT
	VBROADCASTI32X4 (BX), COUNTERS
	VPSHUFB         REVERSAL, COUNTERS, COUNTERS
	VPADDD          laneIndexes<>(SB), COUNTERS, COUNTERS

nextRegister:
	VPSHUFB     REVERSAL, COUNTERS, STREAM
	VPADDD      INCREMENT, COUNTERS, COUNTERS
	VPXORQ      Z16, STREAM, STREAM
	VAESENC     Z17, STREAM, STREAM
	VAESENC     Z18, STREAM, STREAM
	VAESENC     Z19, STREAM, STREAM
	VAESENC     Z20, STREAM, STREAM
	VAESENC     Z21, STREAM, STREAM
	VAESENC     Z22, STREAM, STREAM
	VAESENC     Z23, STREAM, STREAM
	VAESENC     Z24, STREAM, STREAM
	VAESENC     Z25, STREAM, STREAM
	VAESENCLAST Z26, STREAM, STREAM
	CMPQ        CX, $64
	JLE         lastRegister
	VPXORQ      (SI), STREAM, STREAM
	VMOVDQU64   STREAM, (DI)
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $64, CX
	JMP         nextRegister

lastRegister:
	SET_BYTE_MASK(CX)
	VMOVDQU8.Z (SI), K1, INPUT
	VPXORQ     INPUT, STREAM, STREAM
	VMOVDQU8   STREAM, K1, (DI)
	VZEROUPPER
	RET

// The further registers of updateHash. HASH has the hash in its first lane, and zeros in the others.
#define HASH Z0
#define POLYNOMIAL Z2
#define POWERS Z3
// These hold the sums of the products of 64-bit halves, with the weights 1, x^64 and x^128.
#define LOW Z5
#define MIDDLE Z6
#define HIGH Z7

// FOLD_TERM adds term, divided by x^64 modulo the polynomial, to nextTerm. 0x96 is the XOR of three operands.
#define FOLD_TERM(term, nextTerm) \
	VPCLMULQDQ $0x00, POLYNOMIAL, term, Z8; \
	VPSHUFD    $0x4e, term, term;           \
	VPTERNLOGQ $0x96, Z8, term, nextTerm

// func updateHash(powers *[powerCount + laneCount - 1]block, hash *block, data []byte)
//
// For a batch of n blocks, hash becomes (hash + block[0]) * H^n + ... + block[n-1] * H.
TEXT ·updateHash(SB), NOSPLIT, $0-40
	MOVQ            powers+0(FP), AX
	MOVQ            hash+8(FP), DI
	MOVQ            data_base+16(FP), SI
	MOVQ            data_len+24(FP), CX
	VMOVDQU         (DI), X0
	VBROADCASTI32X4 byteReversal<>(SB), REVERSAL
	MOVQ            $0xc200000000000000, BX
	VPBROADCASTQ    BX, POLYNOMIAL

nextBatch:
	TESTQ CX, CX
	JZ    done

	// DX is the remaining length of the batch, and BX the address of the power for its next block.
	MOVQ    $(16*const_powerCount), DX
	MOVQ    DX, BX
	CMPQ    CX, DX
	CMOVQLT CX, DX
	SUBQ    DX, CX
	SUBQ    DX, BX
	ANDQ    $-16, BX
	ADDQ    AX, BX
	VPXORQ  LOW, LOW, LOW
	VPXORQ  MIDDLE, MIDDLE, MIDDLE
	VPXORQ  HIGH, HIGH, HIGH

nextRegister:
	CMPQ      DX, $64
	JLT       loadPartialRegister
	VMOVDQU64 (SI), INPUT

multiplyRegister:
	VPSHUFB    REVERSAL, INPUT, INPUT
	VPXORQ     HASH, INPUT, INPUT
	VPXORQ     HASH, HASH, HASH
	VMOVDQU64  (BX), POWERS
	VPCLMULQDQ $0x00, POWERS, INPUT, Z8
	VPCLMULQDQ $0x01, POWERS, INPUT, Z9
	VPCLMULQDQ $0x10, POWERS, INPUT, Z10
	VPCLMULQDQ $0x11, POWERS, INPUT, Z11
	VPXORQ     Z8, LOW, LOW
	VPTERNLOGQ $0x96, Z9, Z10, MIDDLE
	VPXORQ     Z11, HIGH, HIGH
	ADDQ       $64, SI
	ADDQ       $64, BX
	SUBQ       $64, DX
	JGT        nextRegister

	FOLD_TERM(LOW, MIDDLE)
	FOLD_TERM(MIDDLE, HIGH)

	// HASH becomes the sum of the lanes of HIGH.
	VEXTRACTI64X4 $1, HIGH, Y8
	VPXOR         Y8, Y7, Y7
	VEXTRACTI128  $1, Y7, X8
	VPXOR         X8, X7, X0
	JMP           nextBatch

loadPartialRegister:
	SET_BYTE_MASK(DX)
	VMOVDQU8.Z (SI), K1, INPUT
	JMP        multiplyRegister

done:
	VMOVDQU X0, (DI)
	VZEROUPPER
	RET
