/** Commands that download, score, export and publish models. */
@NullMarked
package org.nareva.cli.model;

import org.jspecify.annotations.NullMarked;
