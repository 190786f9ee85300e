// Signs in, sends the forms of a review, and keeps a page's live part fresh. Reading works without it.
"use strict";

const REFRESH_MS = 1000;
const TIMEOUT_MS = 15000;
const DOUBLE_CLICK_MS = 500;
const DOUBLE_CLICK_PIXELS = 8;
const WRITE_KEY = "trunkline-write-key";
const PENDING_SIGN_IN = "trunkline-pending-sign-in";
const SESSION_END = "trunkline-session-end";
const CALLBACK_PATH = "/sign-in/callback";

// Goes to `address` afterwards, or shows this page again.
async function signIn(token, address = location.pathname === CALLBACK_PATH && "/") {
  const headers = { authorization: `Bearer ${token.trim()}` };
  const answer = await fetch("/sign-in", { method: "POST", headers }).catch(() => null);
  if (answer?.ok) {
    localStorage.setItem(WRITE_KEY, await answer.text());
    return address ? location.replace(address) : location.reload();
  }
  const reason = (await problemIn(answer)) ?? "that token could not be sent";
  document.getElementById("problem")?.replaceChildren(reason);
}

async function signInStep(step) {
  const answer = await fetch("/sign-in/step", { method: "POST", body: JSON.stringify(step) });
  const reply = await answer.json();
  if (!answer.ok) throw new Error(reply.message);
  return reply;
}

const beginSignIn = () => signInStep({ begin: { redirect_uri: location.origin + CALLBACK_PATH, wants_renewal: false } });
const showProblem = (error) => document.getElementById("problem").replaceChildren(error.message);

// Only this tab can finish the sign-in, so nobody can sign another person's browser in to their own account.
async function goToProvider() {
  const { url, pending } = (await beginSignIn()).begun;
  const failed = JSON.parse(sessionStorage.getItem(PENDING_SIGN_IN));
  const address = location.pathname === CALLBACK_PATH ? (failed?.address ?? "/") : location.href;
  sessionStorage.setItem(PENDING_SIGN_IN, JSON.stringify({ pending, address }));
  location.assign(url);
}

async function returnFromProvider(query) {
  const { pending = "", address } = JSON.parse(sessionStorage.getItem(PENDING_SIGN_IN)) ?? {};
  // If this attempt fails, the next one must still lead to the page that was asked for.
  sessionStorage.setItem(PENDING_SIGN_IN, JSON.stringify({ address }));
  history.replaceState(null, "", CALLBACK_PATH);
  const { session } = await signInStep({ finish: { pending, query } });
  sessionStorage.removeItem(PENDING_SIGN_IN);
  localStorage.setItem(SESSION_END, session.expires * 1000);
  await signIn(session.token, address);
}

async function offerProvider(offer) {
  offer.firstChild.onclick = () => goToProvider().catch(showProblem);
  // If the provider is down, the button stays, and says so when it is pressed.
  offer.hidden = (await beginSignIn().catch(() => null)) === "not_offered";
  if (offer.hidden) return;
  if (location.pathname === CALLBACK_PATH && location.search) return returnFromProvider(location.search.slice(1));
  // A session that has only expired is renewed without a click, once.
  const sessionEnd = localStorage.getItem(SESSION_END);
  localStorage.removeItem(SESSION_END);
  if (sessionEnd && sessionEnd < Date.now()) await goToProvider();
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

// The fields that hold text which has not been sent.
function typedFields() {
  return [...document.querySelectorAll("form.write textarea")].filter((field) => field.value.trim());
}

// Shows the page anew. It keeps what the reader has typed into other forms, and the folded files.
async function showAgain() {
  const answer = await fetch(location.href, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!answer.ok) throw new Error("the page could not be read");
  const page = await parse(answer);
  const typed = typedFields();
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
    else document.querySelector("[data-act]").prepend(old);
  }
}

// Sends one form. Gives the address to show next, which may be empty, or null after a failure.
async function post(form, button) {
  const body = new URLSearchParams(new FormData(form, button));
  // The same request keeps its id until it is decided, so that it takes effect only once.
  if (form.dataset.sent !== `${body}`) {
    form.dataset.sent = body;
    form.dataset.retryId = crypto.getRandomValues(new Uint32Array(4)).join();
  }
  body.set("retry_id", form.dataset.retryId);
  body.set("shown_name", document.querySelector(".who").dataset.name);
  const headers = { [WRITE_KEY]: localStorage.getItem(WRITE_KEY) };
  const request = { method: "POST", headers, body, signal: AbortSignal.timeout(TIMEOUT_MS) };
  const answer = await fetch(form.closest("[data-act]").dataset.act, request).catch(() => null);
  // A refusal is final for its id, so pressing the button again must start a new request.
  if (answer && answer.status !== 429 && answer.status < 500) delete form.dataset.sent;
  if (answer?.ok) {
    if (form.elements.text) form.elements.text.value = "";
    return answer.text();
  }
  const ended = answer?.status === 401 && "Your session has ended. Sign in on another tab, and try again.";
  const unanswered = "The node did not answer. It is safe to try again.";
  form.querySelector("output").value = ended || ((await problemIn(answer)) ?? unanswered);
  form.scrollIntoView({ block: "nearest" });
  return null;
}

// A vote sends the open comments first, because it may land the draft, which then takes no more.
async function postWithComments(form, button) {
  const others = typedFields().map((field) => field.form).filter((other) => other !== form);
  if (["approve", "block"].includes(button.value)) {
    for (const other of others) {
      if ((await post(other, other.querySelector("[value=comment]"))) === null) return null;
    }
  } else if (others.length && form.closest(".status")) {
    form.querySelector("output").value = "A comment has not been sent. Send it or clear it first.";
    return null;
  }
  return post(form, button);
}

async function send(form, button) {
  if (form.ariaBusy || (button.dataset.confirm && !confirm(button.dataset.confirm))) return;
  form.ariaBusy = true;
  const next = await postWithComments(form, button);
  if (next) return location.assign(next);
  if (next !== null) {
    const output = form.querySelector("output");
    await showAgain().catch(() => (output.value = "Done. Reload the page to see the result."));
  }
  form.ariaBusy = null;
}

// A button's answer can put another button under the pointer, even its opposite, before the second click of a
// double click arrives. Browsers count the clicks of a mouse, also across pages, but not all count taps.
let lastPress = null;
function ignoreSecondClick(event) {
  const { target, detail, timeStamp, screenX, screenY } = event;
  if (detail === 0) return; // A key has caused this click.
  const isButton = target.matches("form.write button");
  const followsPress =
    lastPress?.target.isConnected === false &&
    timeStamp - lastPress.timeStamp < DOUBLE_CLICK_MS &&
    Math.hypot(screenX - lastPress.screenX, screenY - lastPress.screenY) < DOUBLE_CLICK_PIXELS;
  if (followsPress || (isButton && detail > 1)) {
    event.preventDefault();
    event.stopImmediatePropagation();
  } else if (isButton) {
    lastPress = { target, timeStamp, screenX, screenY };
  }
}

// A token arrives in the fragment, which a browser sends to no server, and leaves the address at once.
function takeToken() {
  const token = location.hash.match(/^#token=(.+)/)?.[1];
  if (!token) return;
  history.replaceState(null, "", location.pathname + location.search);
  localStorage.removeItem(SESSION_END);
  signIn(token);
}

// Shows what the fragment names. The node never sees a fragment, so a line may be on another page.
function showFragment() {
  const name = new URLSearchParams(location.hash.slice(1)).keys().next().value ?? "";
  const line = Number(name.match(/^L(\d+)$/)?.[1]);
  const bar = document.querySelector("[data-page-lines]");
  for (const tab of bar?.querySelectorAll(".tabs :is([href^='/tree'], [href^='/blame'])") ?? []) {
    tab.href = tab.pathname + (line ? location.hash : "");
  }
  const target = document.getElementById(`heading-${name}`) ?? document.getElementById(name);
  if (target) return target.scrollIntoView();
  if (!bar || !line) return;
  const address = new URL(location);
  address.searchParams.set("view", "source");
  address.searchParams.set("from", line - ((line - 1) % bar.dataset.pageLines));
  if (address.href !== location.href) location.replace(address);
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
    // Replacing the part would end a selection or take the focus, so it waits, and says so.
    const selection = getSelection();
    const isSelected = selection.type === "Range" && selection.containsNode(part, true);
    if (isPaused || isSelected || part.querySelector(":focus-visible")) {
      show("Paused");
      continue;
    }
    if (document.hidden) continue;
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
addEventListener("hashchange", showFragment);
// After the reload that ends a sign-in, the browser first restores the old scroll position.
addEventListener("load", () => setTimeout(showFragment));
document.getElementById("sign-in")?.addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target.querySelector("input").value);
});
addEventListener("beforeunload", (event) => {
  if (typedFields().length) event.preventDefault();
});
addEventListener("click", ignoreSecondClick, { capture: true });
addEventListener("click", ({ target }) => {
  if (target.matches("[data-line]")) openLineComment(target).elements.text.focus();
});
addEventListener("keydown", ({ target, key, ctrlKey, metaKey }) => {
  if (key === "Enter" && (ctrlKey || metaKey)) target.form?.querySelector("[value=comment]")?.click();
});
addEventListener("submit", (event) => {
  if (event.target.matches(".who")) [WRITE_KEY, SESSION_END].forEach((key) => localStorage.removeItem(key));
  if (!event.target.matches(".write")) return;
  event.preventDefault();
  send(event.target, event.submitter);
});
const offer = document.getElementById("provider");
if (offer) offerProvider(offer).catch(showProblem);
const pulse = document.getElementById("pulse");
if (pulse) keepFresh(pulse);
