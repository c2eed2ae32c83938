# Where a JAX leaf comes back

## The problem

An independent tester found three faults of one kind: we took from a leaf only what we had thought of. A leaf that a list had gained lost its kind of memory, every leaf lost its layout, and a `reduced` sharding made the save raise. Reading on, I found that a gained leaf also lost its device, and that two meshes with the same names of axes were taken for one.

## The rule

A leaf of the template comes back in the template's `Format`. A gained leaf has a `Place` in the stored tree, from which the restore makes such a template.

A mesh is stored as its position among the state's meshes with those axes. Device ids would be exact, but mean nothing on another number of devices, and a large mesh has thousands.

## Unreduced arrays

Such an array is a sum whose terms lie on different devices.

- **Storing the sum** fits every layout. But it needs a collective in each save, and it rounds sooner than the unbroken job would.
- **Storing the terms,** along a new first axis, is exact on as many devices. On another number they are dealt out and added on the host, so the sum stays. This is what we do. It costs one copy for each term.

## What I got wrong

- `make_array_from_callback` with a `Format` raises under `jax.set_mesh` in JAX 0.10.2, so the layout comes from a `device_put` afterwards.
- For one device in `pinned_host`, that call gives an array whose type says device memory, which would make a step compile again. So such an array comes from `device_put`.

All of this ran on four CPU devices.
