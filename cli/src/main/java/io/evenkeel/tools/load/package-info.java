/**
 * Files in and out of a cluster, through its REST API.
 *
 * <p>A file is read twice. The <em>survey</em> looks at every <em>row</em> and chooses each field's
 * type, so a damaged or ambiguous file is refused before anything is written. The second pass
 * converts the rows and sends them down <em>lanes</em>, each a thread with one bulk request in
 * flight. A row is either loaded or reported with its line. If the index exists and the user has
 * not vouched for the ids, a pass between the two <em>compares</em> the rows with its listings.
 * Each write is conditional on what its id held just before, so that sending it again undoes
 * nothing.
 *
 * <p>One thread parses while another works on the rows, which a {@code Handoff} passes between
 * them. Only {@code RowTally} is used by several at once.
 */
@NullMarked
package io.evenkeel.tools.load;

import org.jspecify.annotations.NullMarked;
