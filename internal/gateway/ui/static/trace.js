// Follows one key: the route of a lookup, and where the blob's copies are.

import { call } from './api.js';
import { peersOf } from './survey.js';

const ringSize = 1n << 64n;
const distance = (from, to) => (BigInt(`0x${to}`) - BigInt(`0x${from}`) + ringSize) % ringSize;
const nearest = (peers, measure) => peers.reduce((best, peer) => (measure(peer) < measure(best) ? peer : best));

// follow makes a real lookup from origin, and asks where the copies are.
export async function follow(key, origin, picture, signal) {
  const api = picture.isWhole ? `/v1/dev/nodes/${origin.id}` : '/v1';
  const [route, placement] = await Promise.allSettled([call(`${api}/lookup/${key}`, { signal }), call(`/v1/where/${key}`, { signal })]);
  return {
    key, origin, route: route.value, holders: placement.value?.holders ?? [],
    isAbsent: placement.reason?.status === 404,
    problem: (route.reason ?? (placement.reason?.status === 404 ? null : placement.reason))?.message,
    path: route.value ? retrace(key, origin, route.value.owner, picture) : [],
  };
}

// A lookup reports its owner and its hops, but not the nodes between. retrace works them out from the
// tables in the picture, by Chord's rule. Where the tables end, one guessed step leads to the owner.
function retrace(key, origin, owner, { nodes }) {
  const target = key.slice(0, origin.id.length);
  const path = [{ id: origin.id }];
  for (let here = origin; here.id !== owner.id;) {
    const next = here.status && nextHop(here.status, target, owner);
    if (!next || path.some(step => step.id === next.id)) return [...path, { id: owner.id, guessed: true }];
    path.push({ id: next.id });
    here = nodes.find(node => node.id === next.id) ?? next;
  }
  return path;
}

function nextHop(status, target, owner) {
  // A node cannot tell what its farthest predecessor owns, since it does not know who comes before that.
  const neighbours = [...status.successors, ...(status.predecessors ?? []).slice(0, -1)];
  if (neighbours.some(peer => peer.id === owner.id)) return owner;
  return nearest([status, ...peersOf(status)], peer => distance(peer.id, target));
}
