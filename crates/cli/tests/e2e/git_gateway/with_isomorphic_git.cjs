// One step of a test in libraries.rs, done with isomorphic-git.

const git = require("isomorphic-git");

const [step, dir, argument] = process.argv.slice(2);
const author = { name: "Ada", email: "ada@example.com" };
const common = {
  fs: require("fs"),
  http: require("isomorphic-git/http/node"),
  dir,
  onAuth: () => ({ username: "me", password: process.env.TRUNKLINE_TOKEN }),
};

async function main() {
  if (step.endsWith("clone")) {
    await git.clone({ ...common, url: argument, depth: step === "shallow-clone" ? 1 : undefined });
  } else if (step === "push") {
    await git.add({ ...common, filepath: argument });
    await git.commit({ ...common, message: "Edit", author });
    await git.push(common);
  } else if (step === "pull") {
    await git.pull({ ...common, author });
  } else {
    const { fetchHead } = await git.fetch(common);
    await git.writeRef({ ...common, ref: "refs/heads/main", value: fetchHead, force: true });
    await git.checkout({ ...common, ref: "main", force: true });
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
