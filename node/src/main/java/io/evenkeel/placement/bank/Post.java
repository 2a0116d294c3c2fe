package io.evenkeel.placement.bank;

/** Carries the bank's messages from one server to others, or to itself. */
@FunctionalInterface
public interface Post {
  /** If the link is {@code suspected}, a copy should go by another way. */
  void send(int server, BankMessage message, boolean suspected);
}
