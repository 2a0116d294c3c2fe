// What every part of the page shares. Text only ever enters the page as text nodes and attribute
// values, so a listing or a word cannot become markup.

export const byId = (id) => document.getElementById(id);

export const whole = (number) => Math.round(number).toLocaleString("en");

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** GETs a path, or POSTs a body to it, and throws the cluster's reason if it refuses. */
export async function ask(path, body) {
  const post = body && { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
  // The origin leaves out any user and password in the address bar, which fetch refuses.
  const response = await fetch(location.origin + path, { ...post, signal: AbortSignal.timeout(15_000) });
  const answer = await response.json();
  if (!response.ok) {
    throw new Error(answer.error?.reason ?? `status ${response.status}`);
  }
  return answer;
}
