# 101. Reviewing drafts in the web view

## What holds today

- The address of a review names one version of a draft. Every vote and submit from that page names the same version.
- A request that writes needs the session cookie and a *write key*. The page keeps that key in `localStorage`, and sends it in a header.
- The difference between two versions leaves out what an approval of the older version still covers. If the file beneath a change differs, it shows the whole change.
  `draft diff --from` follows the same rule ([decision 106](106-landing-only-what-was-seen.md)).
- Markdown is rendered without HTML and without images from other sites.

We chose among these options by reasoning and by tests. Nothing here was timed.

## The problem

Until now the web view could only read, and its cookie was built so that a thief gained little ([decision 22](022-web-view.md)). An approval lets code onto the trunk.
So a forged request is now worth making, and so is a page that shows a reviewer less than what will land.

## Forged requests

| Option | Verdict |
|---|---|
| Rely on `SameSite=Lax` | Not enough. Other ports of the same host, and other hosts of the same company domain, count as the same site |
| Check `Origin` or `Sec-Fetch-Site` | This stops other pages. But a browser sends the cookie to every port of the host, so any server there can collect it and then set those headers itself |
| A secret field in each form | The cookie can read the page, so its thief can read the secret too |
| **A second secret that no page contains** | Chosen. Sign-in returns a signature of the cookie. `localStorage` is separate for each port, and another site cannot set the header |

The price is that writing needs JavaScript. Signing in needed it already.

## Showing all that will land

- **An address for each version.** With one address for a draft, an author could save a new version between the reviewer's reading and the reviewer's click.
- **The same bytes on a newer base.** Comparing the two versions' files shows no difference in that case, although the newer version undoes every land in between.
  So when the file beneath a change differs, and the server's own clean rebase does not explain it, the page shows the whole change with a warning.
- **Renames.** The first plan joined a deletion with its new name across pages. The deletion would then appear on no page if the two lay on different pages, so only changes on one page are joined.
- **Images.** A script named `logo.png` would be shown as a broken image, and escape review. A file that looks like text is shown as text, whatever its name.

## What the screenshots showed

The stylesheet capitalised the first letter of each need. A need begins with a path, so `search/rank.rs` was shown as `Search/rank.rs`. No assertion could see that, because the page's text was right.

## Bounding a page

A draft's history may hold 4 MiB, and Markdown can grow far beyond its source: the parser fills in a table's missing cells. So a text is rendered into a buffer of eight times its size,
and is shown plain if it does not fit. A page shows at most 2,000 comments with 512 KiB of text, and is charged for them before it is rendered.

## Marks within a line

The page pairs the n-th removed line of a hunk with its n-th added line, and runs the line diff on their words. It marks nothing if over two thirds of both lines differ,
or if a line would get more than eight marks. Pairing lines by similarity would mark better when a hunk also inserts lines. We left that out, because its cost grows with the square of a hunk's length.

## Left out

Comments are posted one at a time, and not as a batch with the vote. A comment cannot be edited or deleted. A review page does not update by itself.
