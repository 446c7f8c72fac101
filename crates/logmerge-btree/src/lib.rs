//! Copy-on-write B-tree for log trees and the main tree.
