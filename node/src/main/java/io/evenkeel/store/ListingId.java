package io.evenkeel.store;

/** Names a listing. Two indexes may each have one with the same id. */
public record ListingId(long indexId, String id) {}
