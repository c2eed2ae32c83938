"""A loader from Accelerate's `prepare` always has `state_dict` and `load_state_dict`, even if both can only raise."""

from shardline import InvalidInputError


def refuse_stateless_loader(name: str, value: object) -> None:
    is_prepared = getattr(getattr(type(value), "state_dict", None), "__module__", "") == "accelerate.data_loader"
    if is_prepared and "state_dict" not in vars(value) and not hasattr(value, "dl_state_dict"):
        raise InvalidInputError(
            f"{name!r} is a loader that Accelerate has prepared without `use_stateful_dataloader`, so it has no state. "
            "Give the Accelerator `dataloader_config=DataLoaderConfiguration(use_stateful_dataloader=True)`, or leave "
            "the loader out of the state."
        )
