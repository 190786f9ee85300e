#!/usr/bin/env python3
"""Two unrelated C# files start with a byte-order mark, as Visual Studio saves them, and share a licence comment and one
line. One land deletes the first and adds the second, while a user has added a line to the first. The reference promises
that "comments ... do not count as shared", so `pull` must report a conflict. With CONTROL=1 there is no byte-order
mark."""

from public_lib import *

LICENCE = """/*
 * Copyright 2026 Halyard Labs
 *
 * Licensed under the Apache License, Version 2.0 (the "License");
 * you may not use this file except in compliance with the License.
 * You may obtain a copy of the License at
 *
 *     http://www.apache.org/licenses/LICENSE-2.0
 *
 * Unless required by applicable law or agreed to in writing, software
 * distributed under the License is distributed on an "AS IS" BASIS,
 * WITHOUT WARRANTIES OR CONDITIONS OF ANY KIND, either express or implied.
 * See the License for the specific language governing permissions and
 * limitations under the License.
 */
"""


def source(name, members):
    body = "".join(f"    public int {member} {{ get; set; }}\n" for member in members)
    return ("" if CONTROL else "\ufeff") + f"{LICENCE}\npublic class {name}\n{{\n{body}}}\n"


def main(tmp):
    cluster = lean_cluster(tmp)
    invoice = ["Total", "Tax", "Discount", "Customer", "DueDay", "Id"]
    cluster.land({"billing/Invoice.cs": source("Invoice", invoice), "billing/README": "Billing\n"})
    colleague, work = Copy(cluster, "colleague"), Copy(cluster, "work")
    tile = source("Tile", ["Row", "Column", "Zoom", "Width", "Height", "Id"])
    colleague.write({"billing/Invoice.cs": None, "maps/Tile.cs": tile})
    colleague("land", "-m", "Drop invoices, and add tiles")
    work.write({"billing/Invoice.cs": source("Invoice", [*invoice, "CardNumber"])})
    done = work("land", "--pull", "-m", "Invoices get a card number", code=None)
    expect(on_trunk(cluster, "maps/Tile.cs") == tile, f"the edit has landed in an unrelated file: {done.said}")
    same(done.code, 3, "the exit code")
    return "the edit conflicts with the deletion"


case(main)
