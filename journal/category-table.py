"""Derives product/campaign's categories.tsv from a checkout of InteractiveAdvertisingBureau/Taxonomies.

Usage: python3 journal/category-table.py CHECKOUT > categories.tsv
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

HEADER = """\
# Facts from the IAB Tech Lab's taxonomies and mappings (github.com/InteractiveAdvertisingBureau/Taxonomies, b7acdca),
# under Creative Commons Attribution 3.0 (creativecommons.org/licenses/by/3.0). Changed: versions are merged, and links are
# inherited, matched by name and added, as journal/category-table.py shows. The added links are model-labelled.
# A line of "=" and a cattax starts a taxonomy. Each other line has a code, its parents, its links to taxonomy 1 and its names.\
"""
FIRST, CONTENT, OLD_PRODUCT, AUDIENCE, PRODUCT = 1, 2, 3, 4, 8
FIRST_VECTOR = 1000  # From here on, content codes describe a page's language, format and so on.

# The implementation guide's links for what is commonly blocked, which hold for whole subtrees.
GUIDE_CONTENT = "I4GWl6:25-2 Rm3SiT:25-3 j9PaO9:25-4 HxqYV1:25-5 XtODT3:26 6i4dB6:26-2,26-3 mm3UXx:26-2,26-3,26-4"
GUIDE_MISPRINTS = {"1028": "1082", "1291": "1263"}
# Model-labelled, for what the mappings leave out.
ADDED_SUBTREES = (
    "181:9-7 524:9-7 ZJG29S:9-7 MQ2XML:25-3 avbNf2:17-18 8FD8nI:25-2,26-1 Z7rJBM:11-4 "
    "pg0WhF:7-42,8-5,8-18,9-9,26-1 179:8-9 bsr001:25,26 bsr002:25"
)
ADDED_NODES = "v9i3On:25,26 avbNf2:25 Z7rJBM:25 pg0WhF:25 80DV8O:19 JLBCU7:1 8VZQHL:1 SPSHQ5:1 150:1,20 163:14 1KXCLD:14"


@dataclass
class Node:
    parents: set[str] = field(default_factory=set)
    links: set[str] = field(default_factory=set)
    names: set[str] = field(default_factory=set)


Tree = dict[str, Node]
source = Path(sys.argv[1])


def rows(name: str) -> Iterator[list[str]]:
    for line in (source / name).read_text(encoding="utf-8").splitlines():
        yield [cell.strip().strip('"') for cell in line.split("\t")] + [""] * 12


def read_tree(names: list[str], skipped_columns: int = 0) -> Tree:
    tree: Tree = {}
    for name in names:
        for row in rows(name):
            code, parent, title = row[skipped_columns : skipped_columns + 3]
            if re.fullmatch(r"[1-9]\d*|\w{6}", code):
                if code == "51" and title == "Coupe":  # a misprint
                    continue
                node = tree.setdefault(code, Node())
                node.parents |= {parent} - {"", code}
                node.names.add(title.strip("| ").split("|")[-1].strip())
    for node in tree.values():
        node.parents &= tree.keys()
    return tree


def link(tree: Tree, code: str, first: str) -> None:
    if code in tree and re.fullmatch(r"I?AB\d+(-\d+)?", first):
        tree[code].links.add(first.split("B")[1])


def pairs(text: str) -> list[tuple[str, list[str]]]:
    return [(each.split(":")[0], each.split(":")[1].split(",")) for each in text.split()]


def inherit(tree: Tree, code: str) -> set[str]:
    node = tree[code]
    if not node.links:
        node.links = set().union(*(inherit(tree, parent) for parent in node.parents))
    return node.links


def link_subtree(tree: Tree, code: str, links: list[str]) -> None:
    tree[code].links.update(links)
    for child, node in tree.items():
        if code in node.parents:
            link_subtree(tree, child, links)


def is_vector(code: str) -> bool:
    return code.isdigit() and int(code) >= FIRST_VECTOR


def read_content() -> Tree:
    versions = ["2.0", "2.1", "2.2", "3.0", "3.0 Descriptive Vectors", "3.1"]
    tree = read_tree([f"Content Taxonomies/Content Taxonomy {version}.tsv" for version in versions])
    links = [(row[3], row[0]) for row in rows("Taxonomy Mappings/Content 1.0 to Content 2.0.tsv")]
    links += [(row[0], row[1]) for row in rows("Taxonomy Mappings/Content 2.0 to Content 2.1.tsv")]
    for code, first in links:
        if not is_vector(code):
            link(tree, code, first)
    for code, firsts in pairs(ADDED_NODES) + pairs(GUIDE_CONTENT) + pairs("8FD8nI:25-2"):
        tree[code].links.update(firsts)
    for code in tree:
        inherit(tree, code)
        if is_vector(code):
            tree[code].names.clear()
    for code, firsts in pairs(ADDED_SUBTREES):
        link_subtree(tree, code, firsts)
    return tree


def read_products() -> Tree:
    tree = read_tree(["Ad Product Taxonomies/Ad Product Taxonomy 2.0.tsv"])
    for row in rows("Taxonomy Mappings/Ad Product 2.0 to Content 1.0.tsv"):
        link(tree, row[1], row[6])
    for row in rows("Taxonomy Mappings/Content 1.0 to Ad Product 2.0.tsv"):
        link(tree, row[3], row[0])
    for code in tree:
        inherit(tree, code)
    guide = (source / "implementation.md").read_text(encoding="utf-8")
    for firsts, codes in re.findall(r"^\|[^|]+\| (IAB[^|]+) \|[^|]+\| ([\d, ]+) \|", guide, re.MULTILINE):
        for code in re.findall(r"\d+", codes):
            link_subtree(tree, GUIDE_MISPRINTS.get(code, code), re.findall(r"IAB([\d-]+)", firsts))
    return tree


def link_by_name(tree: Tree, links_by_name: dict[str, set[str]]) -> None:
    for node in tree.values():
        for name in node.names:
            node.links |= links_by_name[plain(name)]
    for code in tree:
        inherit(tree, code)


def plain(name: str) -> str:
    return name.lower().replace("&", "and")


def main() -> None:
    first = {
        row[0]: Node({row[0].split("-")[0]} - {row[0]}, set(), {row[2]})
        for row in rows("Content Taxonomies/Content Taxonomy 1.0.tsv")
        if re.fullmatch(r"IAB[\d-]+", row[0])
    }
    content, products = read_content(), read_products()
    old_products = read_tree([f"Ad Product Taxonomies/Ad Product Taxonomy {version}.tsv" for version in ("1.0", "1.1")])
    audience = read_tree(["Audience Taxonomies/Audience Taxonomy 1.1.tsv"], skipped_columns=1)
    links_by_name: dict[str, set[str]] = defaultdict(set)
    for node in [*content.values(), *products.values()]:
        for name in node.names:
            links_by_name[plain(name)] |= node.links
    # This mapping has the codes of a draft, so only its names are used.
    for row in rows("Taxonomy Mappings/Ad Product 2.0 to 1.1.tsv"):
        if row[8]:
            links_by_name[plain(row[8])] |= links_by_name[plain(row[0])]
    link_by_name(old_products, links_by_name)
    link_by_name(audience, links_by_name)
    for node in audience.values():
        node.names.clear()

    print(HEADER)
    trees = {FIRST: first, CONTENT: content, OLD_PRODUCT: old_products, AUDIENCE: audience, PRODUCT: products}
    for taxonomy, tree in trees.items():
        print(f"={taxonomy}")
        for code, node in tree.items():
            cells = [code, ",".join(sorted(node.parents)), ",".join(sorted(node.links)), "|".join(sorted(node.names))]
            print("\t".join(cells).rstrip())


main()
