package io.evenkeel.runtime;

import org.jspecify.annotations.Nullable;

/** Something that only carries a request or a reply, and so is counted as what it carries. */
public interface Wrapper {
  @Nullable Object content();
}
