// Gathers the picture that the network view draws, and notices what has changed between two.
//
// A picture is {nodes, self, waits, blobs, isWhole}. Its nodes are in ring order. Under `driftwood dev` it is
// whole, and every node has a status. Otherwise only this node has one, and the rest are the peers it knows.

import { call } from './api.js';
import { bytes, duration, plural } from './format.js';

export const peersOf = status => [...status.successors, ...(status.predecessors ?? []), ...(status.fingers ?? [])];

const inRingOrder = nodes => [...new Map(nodes.map(node => [node.id, node])).values()].sort((a, b) => (a.id < b.id ? -1 : 1));

// stranger is a node that is known only from what others say of it.
export const stranger = peer => ({ ...peer, name: peer.id.slice(0, 6), always_on: peer.stable });

let mayBeWhole = true;

export async function survey(signal) {
  if (mayBeWhole) {
    try {
      const { members, waits, blobs } = await call('/v1/dev/network', { signal });
      return { isWhole: true, nodes: members, self: members.find(member => member.anchor), waits, blobs };
    } catch (refusal) {
      if (refusal.status !== 404) throw refusal;
      mayBeWhole = false;
    }
  }
  const [status, waits] = await Promise.all([call('/v1/status', { signal }), call('/v1/waits', { signal })]);
  const self = { ...status, name: 'this node', status, right: true };
  const peers = peersOf(status).map(stranger);
  return { isWhole: false, nodes: inRingOrder([...peers, self]), self, waits, blobs: [] };
}

// withGhosts adds the dead of the last picture whom some node still takes for its successor.
export function withGhosts(picture, shown) {
  const successors = new Set(picture.nodes.map(node => node.status?.successors[0]?.id));
  const ghosts = shown.filter(node => successors.has(node.id)).map(node => ({ ...node, gone: true, status: null }));
  return inRingOrder([...ghosts, ...picture.nodes]);
}

// Chronicle turns a series of pictures into events: {text, tone}.
export class Chronicle {
  #last;
  #brokenAt;

  read(picture) {
    const last = this.#last ?? picture;
    this.#last = picture;
    return [...this.#churn(last, picture), ...this.#repair(last, picture), ...this.#healing(picture)];
  }

  #churn(last, picture) {
    // Fingers come and go for other reasons, so of a partial picture only the neighbours count.
    const watched = ({ isWhole, nodes, self: { status } }) => (isWhole ? nodes
      : nodes.filter(node => [...status.successors, ...(status.predecessors ?? [])].some(peer => peer.id === node.id)));
    const only = (a, b) => watched(a).filter(node => !watched(b).some(other => other.id === node.id));
    return [
      ...only(last, picture).map(node => ({ text: `${node.name} ${picture.isWhole ? 'vanished' : 'is no longer a neighbour'}`, tone: 'bad' })),
      ...only(picture, last).map(node => ({ text: `${node.name} ${picture.isWhole ? 'arrived' : 'is a new neighbour'}` })),
    ];
  }

  #repair(last, picture) {
    const gain = field => picture.nodes.reduce((sum, node) => {
      const before = last.nodes.find(other => other.id === node.id)?.status;
      return sum + (node.status && before ? node.status.repaired[field] - before.repaired[field] : 0);
    }, 0);
    return gain('blobs') > 0 ? [{ text: `Repair made ${plural(gain('blobs'), 'copy', 'copies')} (${bytes(gain('bytes'))})`, tone: 'good' }] : [];
  }

  #healing(picture) {
    const brokenAt = this.#brokenAt;
    const isRight = !picture.isWhole || picture.nodes.every(node => node.right);
    this.#brokenAt = isRight ? undefined : brokenAt ?? Date.now();
    return isRight && brokenAt ? [{ text: `The ring closed in about ${duration(Date.now() - brokenAt)}`, tone: 'good' }] : [];
  }
}
