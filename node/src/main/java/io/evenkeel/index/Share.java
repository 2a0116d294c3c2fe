package io.evenkeel.index;

/** The listings of one group that one server serves. */
public record Share(int group, int owner) {}
