package io.evenkeel.replication;

/** A wish that the listing with this id in that index be served by the target server. */
public record Move(long indexId, String id, int target) {}
