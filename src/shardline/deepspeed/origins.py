"""Which saved weight each of an engine's weights is read from, if a restore has a `rename`.

A weight's master, its moments and its group are saved under names of their own, and must go where the weight goes.
"""

from collections.abc import Mapping

from shardline import RestoreOptions
from shardline.adapter import Contents, beginnings

_MOVED_AWAY = "shardline_moved_away"


def with_masters_and_moments(
    options: RestoreOptions, contents: Contents, engines: Mapping[str, set[str]]
) -> RestoreOptions:
    """Extend the `rename` to them, unless it names them itself.

    `engines` has the full names of each engine's frozen weights, by its key in the state. Those take nothing along.
    """
    if not options.get("rename"):
        return options
    new_names, more = contents.new_names, dict[str, str]()
    saved_engines = {
        contents.saved_name(name).removesuffix(".groups"): key
        for key in engines
        if (name := f"{key}.groups") in contents
    }
    for name, new in new_names.items():
        for saved, engine in saved_engines.items():
            kind, _, rest = name.removeprefix(f"{saved}.").partition(".")
            if (
                kind not in ("master", "moments")
                or not name.startswith(f"{saved}.")
                or new != f"{engine}.{kind}.{rest}"
            ):
                continue
            key = next((each for each in beginnings(rest) if f"{saved}.module.{each}" in new_names), None)
            if key is None or (weight := new_names[f"{saved}.module.{key}"]) == f"{engine}.module.{key}":
                continue
            taker = next((each for each in engines if weight.startswith(f"{each}.module.")), None)
            if taker and weight not in engines[taker]:
                more[name] = f"{taker}.{kind}.{weight.removeprefix(f'{taker}.module.')}{rest.removeprefix(key)}"
            elif f"{engine}.module.{key}" not in contents:  # The weight begins afresh.
                more[name] = f"{_MOVED_AWAY}.{name}"
    taken = set(more.values())
    more |= {name: f"{_MOVED_AWAY}.{name}" for name, new in new_names.items() if new in taken and name not in more}
    return options | {"rename": lambda name: more.get(name) or contents.new_name(name)} if more else options


class Origins:
    """One engine's. A key is a name within its module."""

    def __init__(self, name: str, contents: Contents) -> None:
        self._name, self._contents = name, contents

    def has_its_master(self, key: str) -> bool:
        """Whether the weight and the master that have this key now were saved as one weight's."""
        weight, master = (self._saved_name(f"{kind}.{key}") for kind in ("module", "master"))
        if weight is None or master is None:
            return weight == master
        return any(
            master == f"{engine}.master.{weight.removeprefix(f'{engine}.module.')}" for engine in beginnings(weight)
        )

    def saved_key(self, key: str, beside: str) -> str | None:
        """Return None if it is read from elsewhere than the module of the engine that saved the entry `beside`."""
        if not self._contents.may_be_renamed:
            return key
        name = f"{self._name}.module.{key}"
        if not (leaf := name if name in self._contents else next(self._contents.each_name_under(f"{name}."), None)):
            return None
        saved = self._contents.saved_name(leaf).removesuffix(leaf.removeprefix(name))
        prefix = f"{(self._saved_name(beside) or '').removesuffix(beside)}module."
        return saved.removeprefix(prefix) if saved.startswith(prefix) else None

    def is_saved(self, key: str) -> bool:
        return self._saved_name(f"module.{key}") is not None

    def _saved_name(self, path: str) -> str | None:
        return self._contents.saved_name(name) if (name := f"{self._name}.{path}") in self._contents else None
