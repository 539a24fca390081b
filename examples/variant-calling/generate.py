"""Writes a random reference genome, or reads of a sample with substitutions. The output is deterministic.

Usage: generate.py reference LENGTH REFERENCE_PATH
       generate.py reads REFERENCE_PATH SAMPLE_NAME READS_PATH TRUTH_PATH
"""

import random
import sys

BASES = "ACGT"
READ_LENGTH = 100
COVERAGE = 15
BASES_PER_VARIANT = 2000


def write_reference(length, reference_path):
    with open(reference_path, "w") as reference:
        print(">chr1", "".join(random.Random("reference").choices(BASES, k=length)), sep="\n", file=reference)


def write_reads(reference_path, sample_name, reads_path, truth_path):
    """Also writes the 1-based position and the new base of each substitution to truth_path."""
    generator = random.Random(sample_name)
    with open(reference_path) as reference:
        genome = list(reference.read().split()[1])

    # The ends of the genome have too little coverage for a call.
    positions = generator.sample(range(READ_LENGTH, len(genome) - READ_LENGTH), len(genome) // BASES_PER_VARIANT)
    with open(truth_path, "w") as truth:
        for position in sorted(positions):
            genome[position] = generator.choice(BASES.replace(genome[position], ""))
            print(position + 1, genome[position], sep="\t", file=truth)

    with open(reads_path, "w") as reads:
        for index in range(len(genome) * COVERAGE // READ_LENGTH):
            start = generator.randrange(len(genome) - READ_LENGTH + 1)
            print(f"@read{index}", "".join(genome[start : start + READ_LENGTH]), "+", "I" * READ_LENGTH, sep="\n", file=reads)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["reference", length, reference_path]:
            write_reference(int(length), reference_path)
        case ["reads", reference_path, sample_name, reads_path, truth_path]:
            write_reads(reference_path, sample_name, reads_path, truth_path)
        case _:
            sys.exit(__doc__)
