package io.evenkeel.fanout;

/** The owners with ids from {@code first} to {@code last}, as of one version of the map. */
record Scope(long mapVersion, int first, int last) {}
