package io.evenkeel.store;

import org.jspecify.annotations.Nullable;

/** What an entry does to one id. The leader has decided it, so applying it cannot fail. */
public sealed interface Edit {
  long indexId();

  long hash();

  String id();

  /** The listing after this edit. Applying a run of edits twice gives the same as once. */
  @Nullable Listing applyTo(@Nullable Listing before);

  /**
   * A write.
   *
   * @param first whether the id is not stored, which spares each member a read
   */
  record Write(Listing listing, boolean first) implements Edit {
    @Override
    public long indexId() {
      return listing.indexId();
    }

    @Override
    public long hash() {
      return listing.hash();
    }

    @Override
    public String id() {
      return listing.id();
    }

    @Override
    public Listing applyTo(@Nullable Listing before) {
      return listing;
    }
  }

  /** A move. */
  record Reown(long indexId, long hash, String id, Owner owner) implements Edit {
    @Override
    public @Nullable Listing applyTo(@Nullable Listing before) {
      return before == null ? null : before.withOwner(owner);
    }
  }

  /** An update that found the listing unchanged. It makes no {@link Change}. */
  record Touch(long indexId, long hash, String id, Stamps stamps) implements Edit {
    @Override
    public @Nullable Listing applyTo(@Nullable Listing before) {
      return before == null ? null : before.withStamps(stamps);
    }
  }

  /**
   * Removes a row that lies outside its group's range. Earlier releases ended tombstones with it.
   */
  record Forget(long indexId, long hash, String id) implements Edit {
    @Override
    public @Nullable Listing applyTo(@Nullable Listing before) {
      return null;
    }
  }
}
