// The light at the top of the page.

import { call, poll } from './api.js';
import { plural } from './format.js';

const pollMs = 3000;

export const watchHealth = health => poll(pollMs, null, async () => {
  const status = await call('/v1/status').catch(() => null);
  health.classList.toggle('troubled', !status?.ready);
  if (!status) health.textContent = 'Driftwood is not running';
  else if (!status.ready) health.textContent = 'Looking for the network';
  else health.textContent = `${status.campus} · about ${plural(status.population, 'machine')}`;
});
