"""Writes a reproducible reference (FASTA) or reads sampled from it (FASTQ) to standard output."""

import argparse
import random
from pathlib import Path

BASES = "ACGT"
REFERENCE_LENGTH = 200_000
FASTA_LINE_LENGTH = 80
READ_COUNT = 5_000
READ_LENGTH = 100
SUBSTITUTION_RATE = 0.01


def print_reference() -> None:
    generator = random.Random(0)
    print(">chr1")
    for _ in range(REFERENCE_LENGTH // FASTA_LINE_LENGTH):
        print("".join(generator.choices(BASES, k=FASTA_LINE_LENGTH)))


def print_reads(reference_path: Path, sample_name: str) -> None:
    """Prints reads from random positions of `reference_path`, seeded by `sample_name`."""
    generator = random.Random(sample_name)
    reference = "".join(reference_path.read_text().splitlines()[1:])
    for read_index in range(READ_COUNT):
        start = generator.randrange(len(reference) - READ_LENGTH + 1)
        sequence = "".join(
            generator.choice(BASES) if generator.random() < SUBSTITUTION_RATE else base
            for base in reference[start : start + READ_LENGTH]
        )
        print(f"@{sample_name}.{read_index}\n{sequence}\n+\n{'I' * READ_LENGTH}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("reference")
    reads_parser = commands.add_parser("reads")
    reads_parser.add_argument("reference_path", type=Path)
    reads_parser.add_argument("sample_name")
    arguments = parser.parse_args()
    if arguments.command == "reference":
        print_reference()
    else:
        print_reads(arguments.reference_path, arguments.sample_name)


if __name__ == "__main__":
    main()
