#!/bin/bash
# Usage: retiring-by-hand.sh NEW OLD, two builds of driftwood, in an empty folder.
# A v0.3.1 publisher names a tree that only another course has tagged. Then a course of 40 editions is retired, and timed.
new=$1 old=$2
export XDG_CACHE_HOME=$PWD/cache DRIFTWOOD_API=127.0.0.1:17971
trap 'kill $(jobs -p)' EXIT
$new authority init authority > /dev/null
$new authority found authority --data data1 > /dev/null
for i in 1 2 3 4 5; do
	program=$new rights= role=--always-on
	[ $i = 5 ] && program=$old rights=--no-store role=
	$new authority issue authority --campus c$i $rights --out $i.credential > $i.id
	$program node --credential $i.credential --data data$i --run-dir run$i $role --listen 127.0.0.1:1796$i --api 127.0.0.1:1797$i --join 127.0.0.1:17961 > $i.log 2>&1 &
done
sleep 15
mkdir a b big
echo borrowed > a/file
key=$($new publish a --name algebra)
curl -sS -X PUT -d "{\"key\":\"$key\"}" 127.0.0.1:17975/v1/courses/borrower | cut -c1-80
$new course share algebra "$(cat 5.id)"
echo own > a/file
$new publish a --name algebra
$new course retire algebra --before 3 --yes
echo "== v0.3.1 reads it, and then tries to publish it"
$old ls algebra --api 127.0.0.1:17975
$old publish a --name algebra --api 127.0.0.1:17975
sleep 35 # for the catalogue

head -c 100M /dev/urandom > big/lecture
for i in $(seq 3000); do echo "file $i" > big/$i; done
for i in $(seq 40); do
	head -c 1M /dev/urandom > big/changes
	$new publish big --name big > /dev/null 2>&1
done
time $new authority free-after authority 1s --yes
$new usage
time $new course retire big --edition 1 --yes
time $new course retire big --before 40 --yes 2> /dev/null
sleep 45
$new usage
$new health | head -5
$new check big
echo "== what v0.3.1 named"
$new check borrower
