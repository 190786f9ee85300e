// Runs the package `oidc-provider` on loopback, with new keys at each start.
//
// Usage: node provider.mjs PACKAGE_FOLDER PORT
// `people.json` in the current folder maps each subject to its claims, and is read for each request.
// A file `quirks/NAME` makes it behave as some other provider does.

import { generateKeyPairSync } from "node:crypto";
import { appendFileSync, existsSync, readFileSync, readdirSync, readlinkSync, rmSync } from "node:fs";

const [packages, port] = process.argv.slice(2);
const { Provider } = await import(`${packages}/node_modules/oidc-provider/lib/index.js`);
console.info = console.error;

const has = (quirk) => existsSync(`quirks/${quirk}`);
const hasOnce = (quirk) => has(quirk) && (rmSync(`quirks/${quirk}`), true);
// Exporting a new key in a step of its own can deadlock Node, if garbage is collected at that moment.
const asJwk = { publicKeyEncoding: { format: "jwk" }, privateKeyEncoding: { format: "jwk" } };
const newKey = (kind, options) => generateKeyPairSync(kind, { ...options, ...asJwk }).privateKey;
const forPeople = {
  application_type: "native",
  grant_types: ["authorization_code", "refresh_token"],
  redirect_uris: ["http://127.0.0.1/sign-in/callback"],
};
const forWorkloads = { client_secret: "secret", grant_types: ["client_credentials"], response_types: [] };

const provider = new Provider(`http://127.0.0.1:${port}`, {
  jwks: { keys: [newKey("rsa", { modulusLength: 2048 }), newKey("ec", { namedCurve: "P-256" }), newKey("ed25519")] },
  clients: [
    { client_id: "trunkline", token_endpoint_auth_method: "none", ...forPeople },
    { client_id: "confidential", client_secret: "client-secret-of-the-test", ...forPeople },
    ...["pipeline:1", "agent", "stranger"].map((client_id) => ({ client_id, ...forWorkloads })),
  ],
  claims: { profile: ["preferred_username"], email: ["email", "email_verified"] },
  findAccount(_, sub) {
    const claims = JSON.parse(readFileSync("people.json"))[sub];
    const inIdToken = has("bare-email") ? { email: claims?.email } : {};
    return claims && { accountId: sub, claims: (use) => ({ sub, ...(use == "id_token" ? inIdToken : claims) }) };
  },
  conformIdTokenClaims: false,
  ttl: { ClientCredentials: (_, token) => token.resourceServer.accessTokenTTL },
  features: {
    clientCredentials: { enabled: true },
    revocation: { enabled: true },
    resourceIndicators: {
      // A workload asks for the resource `urn:AUDIENCE:ALGORITHM:SECONDS`.
      getResourceServerInfo(_, resource) {
        const [, audience, alg, seconds] = resource.split(":");
        return { scope: "", audience, accessTokenFormat: "jwt", accessTokenTTL: +seconds, jwt: { sign: { alg } } };
      },
    },
  },
});
// The package's pages would load a font from the internet.
provider.use((context, next) => {
  context.set("content-security-policy", "default-src 'none'");
  return next();
});
// The file `quirks/barred` holds the id of a process that cannot reach the provider.
function isBarred({ remotePort }) {
  const local = `:${remotePort.toString(16).toUpperCase().padStart(4, "0")}`;
  const rows = readFileSync("/proc/net/tcp", "utf8").split("\n").map((line) => line.trim().split(/ +/));
  const sockets = rows.filter((row) => row[1]?.endsWith(local)).map((row) => `socket:[${row[9]}]`);
  const folder = `/proc/${readFileSync("quirks/barred")}/fd`;
  return readdirSync(folder).some((fd) => {
    try {
      return sockets.includes(readlinkSync(`${folder}/${fd}`));
    } catch {
      return false;
    }
  });
}
provider.use(async (context, next) => {
  const { path } = context;
  if (has("barred") && isBarred(context.socket)) return context.socket.destroy();
  if (path == "/me" && (has("userinfo-fails") || hasOnce("userinfo-fails-once"))) return (context.status = 503);
  if (path.startsWith("/token") && has("basic-only") && !context.get("authorization")) return (context.status = 401);
  if (path == "/token" && has("refusal")) {
    const [status, error] = readFileSync("quirks/refusal", "utf8").split(" ");
    return Object.assign(context, { status: Number(status), body: { error } });
  }
  await next();
  if (path == "/token" && has("odd-numbers")) context.body.expires_in = "3600";
  if (path == "/token" && hasOnce("slow-token")) await new Promise((done) => setTimeout(done, 4000));
  if (context.status == 400 && has("held-refusals")) appendFileSync("quirks/held-refusals", ".");
  while (context.status == 400 && has("held-refusals")) await new Promise((done) => setTimeout(done, 100));
  if (path == "/jwks" && has("odd-numbers")) {
    const padded = (n) => n && Buffer.from([0, ...Buffer.from(n, "base64url")]).toString("base64");
    context.body = { keys: context.body.keys.map((key) => ({ ...key, n: padded(key.n), kid: undefined })) };
  }
});
provider.listen(port, "127.0.0.1", () => console.log("listening"));
