package io.evenkeel.http;

import java.util.Locale;

/** What a client may do. Each role includes the ones before it. */
public enum Role {
  /** Search, get and inspect. */
  READ,
  /** Add, edit and delete listings. */
  WRITE,
  /** Manage the index and the cluster. */
  ADMIN;

  /** Whether a client with this role may do what {@code needed} allows. */
  public boolean includes(Role needed) {
    return compareTo(needed) >= 0;
  }

  /** The name used in files and messages. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
