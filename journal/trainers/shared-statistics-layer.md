# A shared statistics layer gave an unusable model

A model tester gave one `CodeEmbedding` to two modules, and `init` refused the file of `save_network`. `named_modules()` omits the second name, so that name was frozen, and the tie froze the statistic. A statistic now has the first of its names in sorted order, as a tied tensor does, and none of them is frozen. Test: `test_stores_and_fills_a_shared_statistics_layer_once`.
