// Runs the package `oidc-provider` on loopback, with new keys at each start.
//
// Usage: node provider.mjs PACKAGE_FOLDER PORT
// `people.json` in the current folder maps each subject to its claims, and is read for each request.

import { generateKeyPairSync } from "node:crypto";
import { readFileSync } from "node:fs";

const [packages, port] = process.argv.slice(2);
const { Provider } = await import(`${packages}/node_modules/oidc-provider/lib/index.js`);
console.info = console.error;

const newKey = (...kind) => generateKeyPairSync(...kind).privateKey.export({ format: "jwk" });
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
    return claims && { accountId: sub, claims: () => ({ sub, ...claims }) };
  },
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
provider.listen(port, "127.0.0.1", () => console.log("listening"));
