package io.evenkeel.map;

/** One run of one server. A restart makes a different replica, whose disk may be old or empty. */
public record Replica(int server, long bootId) {}
