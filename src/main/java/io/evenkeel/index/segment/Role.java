package io.evenkeel.index.segment;

import io.evenkeel.store.Owner;

/** What decides which searches see a listing. */
public record Role(int group, Owner owner) {}
