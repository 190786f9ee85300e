// Signs in, sends the forms of a review, and keeps a page's live part fresh. Reading works without it.
"use strict";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 15000;
const WRITE_KEY = "trunkline-write-key";

async function signIn(token) {
  const headers = { authorization: `Bearer ${token.trim()}` };
  const answer = await fetch("/sign-in", { method: "POST", headers }).catch(() => null);
  if (answer?.ok) {
    localStorage.setItem(WRITE_KEY, await answer.text());
    return location.reload();
  }
  const reason = (await problemIn(answer)) ?? "that token could not be sent";
  document.getElementById("problem")?.replaceChildren(reason);
}

async function parse(answer) {
  return new DOMParser().parseFromString(await answer.text(), "text/html");
}

async function problemIn(answer) {
  return answer && (await parse(answer)).getElementById("problem")?.textContent;
}

// Opens a form for a comment beneath the line whose number is `button`, and returns the form.
function openLineComment(button) {
  const { path } = button.closest(".card").querySelector("[data-path]").dataset;
  const fields = { path, line: button.dataset.line, old_side: "old" in button.dataset };
  const key = JSON.stringify(fields);
  if (formWithKey(key)) return formWithKey(key);
  const form = document.getElementById("line-comment").content.firstElementChild.cloneNode(true);
  form.dataset.key = key;
  for (const [name, value] of Object.entries(fields)) {
    form.append(Object.assign(document.createElement("input"), { type: "hidden", name, value }));
  }
  const line = button.closest("tr");
  const row = Object.assign(document.createElement("tr"), { className: "remarks" });
  const spans = line.closest(".split") ? [2, 2] : [3];
  const cells = spans.map((colSpan) => Object.assign(row.insertCell(), { colSpan }));
  cells.at(fields.old_side ? 0 : -1).append(form);
  form.onreset = () => row.remove();
  line.after(row);
  return form;
}

function formWithKey(key) {
  return document.querySelector(`form[data-key="${CSS.escape(key)}"]`);
}

function cardOf(path) {
  return document.querySelector(`[data-path="${CSS.escape(path)}"]`)?.closest(".card");
}

// Shows the page anew. It keeps what the reader has typed into other forms, and the folded files.
async function showAgain() {
  const answer = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!answer.ok) throw new Error("the page could not be read");
  const page = await parse(answer);
  const typed = [...document.querySelectorAll("form.write textarea")].filter((field) => field.value);
  const folded = [...document.querySelectorAll(".card:not([open]) > [data-path]")];
  document.querySelector("main").replaceWith(page.querySelector("main"));
  for (const { dataset } of folded) cardOf(dataset.path)?.removeAttribute("open");
  for (const { form: old, value } of typed) {
    const { path, line, old_side } = Object.fromEntries(new FormData(old));
    const card = path && cardOf(path);
    const side = old_side === "true" ? "[data-old]" : ":not([data-old])";
    const button = card?.querySelector(`[data-line="${line}"]${side}`);
    const form = button ? openLineComment(button) : formWithKey(old.dataset.key);
    if (form) form.elements.text.value = value;
  }
}

async function send(form, button) {
  if (form.ariaBusy || (button.dataset.confirm && !confirm(button.dataset.confirm))) return;
  const body = new URLSearchParams(new FormData(form, button));
  // The same request keeps its id until it is decided, so that it takes effect only once.
  if (form.dataset.sent !== `${body}`) {
    form.dataset.sent = body;
    form.dataset.retryId = crypto.getRandomValues(new Uint32Array(4)).join();
  }
  body.set("retry_id", form.dataset.retryId);
  const headers = { [WRITE_KEY]: localStorage.getItem(WRITE_KEY) };
  const request = { method: "POST", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) };
  form.ariaBusy = true;
  const answer = await fetch(form.closest("[data-act]").dataset.act, request).catch(() => null);
  const output = form.querySelector("output");
  if (answer?.ok) {
    if (form.elements.text) form.elements.text.value = "";
    const next = await answer.text();
    if (next) return location.assign(next);
    await showAgain().catch(() => (output.value = "Done. Reload the page to see the result."));
  } else if (answer?.status === 401) {
    output.value = "Your session has ended. Sign out, sign in, and try again.";
  } else {
    output.value = (await problemIn(answer)) ?? "The node did not answer. It is safe to try again.";
  }
  // A refusal is final for its id, so pressing the button again must start a new request.
  if (answer && answer.status !== 429 && answer.status < 500) delete form.dataset.sent;
  form.ariaBusy = null;
}

// A token arrives in the fragment, which a browser sends to no server, and leaves the address at once.
function takeToken() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (!token) return;
  history.replaceState(null, "", location.pathname + location.search);
  signIn(token);
}

// The node renders the live part, and names in it the address of the next.
async function keepFresh(pulse) {
  let isPaused = false;
  const show = (state) => (pulse.textContent = pulse.dataset.state = isPaused ? "Paused" : state);
  pulse.onclick = () => {
    isPaused = !isPaused;
    show("Live");
  };
  for (;;) {
    await new Promise((resume) => setTimeout(resume, REFRESH_MS));
    const part = document.querySelector("[data-live]");
    const isInUse = getSelection().type === "Range" || part.querySelector(":focus-visible");
    if (isPaused || document.hidden || isInUse) continue;
    try {
      const answer = await fetch(part.dataset.live, { signal: AbortSignal.timeout(TIMEOUT_MS) });
      if (answer.status === 401) return location.reload();
      if (answer.status === 200) part.outerHTML = await answer.text();
      show(answer.ok ? "Live" : "Reconnecting");
    } catch {
      show("Reconnecting");
    }
  }
}

takeToken();
addEventListener("hashchange", takeToken);
document.getElementById("sign-in")?.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target.querySelector("input").value);
});
addEventListener("click", ({ target }) => {
  if (target.matches("[data-line]")) openLineComment(target).elements.text.focus();
});
addEventListener("keydown", ({ target, key, ctrlKey, metaKey }) => {
  if (key === "Enter" && (ctrlKey || metaKey)) target.form?.querySelector("[value=comment]")?.click();
});
addEventListener("submit", (event) => {
  if (event.target.matches(".who")) localStorage.removeItem(WRITE_KEY);
  if (!event.target.matches(".write")) return;
  event.preventDefault();
  send(event.target, event.submitter);
});
const pulse = document.getElementById("pulse");
if (pulse) keepFresh(pulse);
