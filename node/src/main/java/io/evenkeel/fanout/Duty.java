package io.evenkeel.fanout;

import io.evenkeel.runtime.Address;
import java.util.List;

/**
 * The job of answering for one range of owners, or as a root for all.
 *
 * @param number the range's, from 0, or {@link #ROOT}
 * @param routers who has the duty, and then its spares
 */
record Duty(int number, List<Address> routers) {
  static final int ROOT = -1;
}
