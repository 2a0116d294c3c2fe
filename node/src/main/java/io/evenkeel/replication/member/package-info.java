/**
 * What a server holds of a group, and what all its groups share, the <em>host</em>. A member
 * <em>releases</em> an entry once it has applied it and expects it to be searchable in time. A
 * <em>witness</em> is a member that knows of a commit. A member's <em>standing</em> is what it may
 * tell readers, and any thread may use that. The rest is confined to the replication loop.
 */
@NullMarked
package io.evenkeel.replication.member;

import org.jspecify.annotations.NullMarked;
