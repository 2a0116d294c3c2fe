package io.evenkeel.replication;

/** A wish that the listing with this id be served by the target server. */
public record Move(String id, int target) {}
