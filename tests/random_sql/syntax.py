"""SQL as a tree of templates, which can be printed for either engine and made smaller without knowing its meaning."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Node:
    sort: str  # An expression's type, or "query", "source", "list", "view" or "clause".
    text: str  # A template for `parts`, or a list's separator.
    parts: tuple = ()
    reference: str | None = None  # PostgreSQL's template, where it needs another to give the documented answer.
    optional: bool = False  # The query means something definite without it.
    column: str | None = None  # The output column that it is there for.
    parameter: tuple = ()  # For a constant that a client could send apart: its type, its text, and what stands for it.

    # What is known of an expression's values, so that the generator can tell whether an operation may fail.
    size: float = 0  # No number is further from 0. Infinite if it may be NaN.
    scale: int = 0  # No number has more places: decimal ones, or for a double binary ones.
    padded: bool = False  # PostgreSQL may print fewer zeros at the end than a type with one scale must.

    def but(self, **changes):
        return replace(self, **changes)

    def walk(self):
        yield self
        for part in self.parts:
            yield from part.walk()

    def sql(self, for_reference=False):
        if self.sort == "view" and not for_reference:
            return self.text
        parts = [part.sql(for_reference) for part in self.parts]
        if self.sort == "view":
            return f"({parts[0]})"
        if self.sort == "list":
            return self.text.join(parts)
        template = self.reference if for_reference and self.reference else self.text
        return template.format(*parts) if parts else template

    def with_parameters(self):
        """The statement with its constants sent apart, and the type and the text of each."""
        numbers = {}

        def placeholder(node):
            if not node.parameter:
                return node
            number = numbers.setdefault(node.parameter[:2], len(numbers) + 1)
            return Node(node.sort, node.parameter[2].replace("@", f"${number}"))

        return self.rewritten(placeholder).sql(), list(numbers)

    def views(self):
        """The views that it reads, each after those that it needs."""
        found = [view for part in self.parts for view in part.views()] + [self] * (self.sort == "view")
        return list(dict.fromkeys(found))

    def rewritten(self, change):
        """`change` gives each node's replacement, itself to look inside it, or `None` to drop it."""
        if (changed := change(self)) is not self:
            return changed
        parts = [part.rewritten(change) for part in self.parts]
        parts = [part or NOTHING for part in parts if part or self.sort != "list"]
        return self.but(parts=tuple(parts))


NOTHING = Node("clause", "")


def clause(text, *parts, **facts):
    return Node("clause", text, parts, **facts)


def optional(text, *parts):
    return clause(text, *parts, optional=True)


def listed(parts, separator=", "):
    return Node("list", separator, tuple(parts))
