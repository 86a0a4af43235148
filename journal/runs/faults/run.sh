#!/bin/sh
# run.sh PROGRAM SEED [OUT]: all six parts, in under five minutes on four cores. It exits 0 if all held but the known miss in edges.py.
# It needs root, tc, nft, mkfs.ext4, Chromium, and about 10 GB of memory.
program=${1:?give a program and a seed} seed=${2:?give a seed} out=${3:-$(mktemp -d)}
mkdir -p "$out"
for lane in mix "edges courses" "secrecy power room"; do
	for part in $lane; do
		python3 -B "$(dirname "$0")/$part.py" "$program" "$seed" "$out/$part" >"$out/$part.txt" 2>&1
	done &
done
wait
cd "$out" && grep -e BROKEN -e 'KNOWN MISS' ./*.txt
held=$(grep -l '[0-9] held$' ./*.txt | wc -l)
echo "$held of 6 parts held; the records are in $out"
[ "$held" = 6 ]
